# What a user's program links: no OpenSSL and no Asio.
add_library(polder_channel STATIC channel.cpp cores.cpp envelope.cpp input_line.cpp shared_memory.cpp
                                  shared_table.cpp)
target_link_libraries(polder_channel PUBLIC polder_model)

# It is loaded into any program that a worker runs, so it needs only the C library.
add_library(polder_preload MODULE input_line.cpp input_preload.cpp)
target_include_directories(polder_preload PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(
  polder_preload PRIVATE -fno-sanitize=all -fno-exceptions -fno-threadsafe-statics
                         -fvisibility=hidden -U_GLIBCXX_ASSERTIONS)
target_link_options(polder_preload PRIVATE -fno-sanitize=all -s LINKER:--no-undefined)
set_target_properties(polder_preload PROPERTIES LINKER_LANGUAGE C)

find_package(OpenSSL 3 REQUIRED GLOBAL)
add_library(
  polder_os STATIC
  address.cpp
  agent_end.cpp
  arena.cpp
  connect.cpp
  files.cpp
  frame_file.cpp
  framing.cpp
  key.cpp
  line_sink.cpp
  link.cpp
  network.cpp
  packing.cpp
  process.cpp
  shelf.cpp
  spawn.cpp
  stripes.cpp
  switchboard.cpp
  tls.cpp
  worker_process.cpp)
target_link_libraries(polder_os PUBLIC polder_channel Threads::Threads PRIVATE OpenSSL::SSL)
# Asio 1.22 would pick its allocator by the order of each file's includes, and so mix new with free.
target_compile_definitions(polder_os PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
