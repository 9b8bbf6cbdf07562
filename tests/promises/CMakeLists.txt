foreach(program recorder tiler shifter ripple)
  add_executable(polder-${program} ${program}.cpp)
  target_link_libraries(polder-${program} PRIVATE polder::polder)
endforeach()
