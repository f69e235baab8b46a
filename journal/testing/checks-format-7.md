# Checks of the fixes after 0.2.0
