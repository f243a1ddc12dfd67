# Balancing a fleet
