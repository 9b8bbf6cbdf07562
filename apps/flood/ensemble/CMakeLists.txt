# Runs a forecast for each member, as a job of its own, and combines their results.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(polder-flood-ensemble ${sources})
target_link_libraries(polder-flood-ensemble PRIVATE flood_input flood_output flood_options CLI11::CLI11)
add_dependencies(polder-flood-ensemble polder-flood polder_command)
install(TARGETS polder-flood-ensemble)
