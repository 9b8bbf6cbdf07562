add_subdirectory(godunov)
