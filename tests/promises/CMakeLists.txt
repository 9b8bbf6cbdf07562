foreach(program recorder tiler)
  add_executable(polder-${program} ${program}.cpp)
  target_link_libraries(polder-${program} PRIVATE polder::polder)
endforeach()
