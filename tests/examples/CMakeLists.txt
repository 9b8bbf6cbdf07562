# The first program of each of these pages, as it stands there.
foreach(page IN ITEMS README docs/programming docs/stencil)
  set(path ${PROJECT_SOURCE_DIR}/${page}.md)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
  file(READ ${path} text)
  string(REGEX MATCH "```cpp\n([^`]*)```" block "${text}")
  cmake_path(GET page FILENAME name)
  file(CONFIGURE OUTPUT ${name}.cpp CONTENT "@CMAKE_MATCH_1@" @ONLY)

  add_executable(page-${name} ${CMAKE_CURRENT_BINARY_DIR}/${name}.cpp)
  target_link_libraries(page-${name} PRIVATE polder::polder)
endforeach()

add_executable(released-readme released/readme.cpp)
target_link_libraries(released-readme PRIVATE polder::polder)
