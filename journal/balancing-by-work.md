# Balancing by work
