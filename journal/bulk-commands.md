# Bulk commands as operations
