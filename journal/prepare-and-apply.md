# Prepare and Apply
