# Replicating the whole container
