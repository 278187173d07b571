# Sending a write to the next orderer

To be written with the measurements.
