# What a user's program links: no OpenSSL and no Asio.
add_library(
  polder_channel STATIC
  ipc/channel.cpp
  ipc/envelope.cpp
  ipc/input_socket.cpp
  ipc/shared_memory.cpp
  ipc/shared_table.cpp
  ipc/write_notice.cpp
  process/control_groups.cpp
  process/cores.cpp)
target_link_libraries(polder_channel PUBLIC polder_model)

# It is loaded into any program that a worker runs, so it needs only the C library.
file(GLOB preload_sources CONFIGURE_DEPENDS preload/*.cpp)
add_library(polder_preload MODULE ipc/input_socket.cpp ipc/write_notice.cpp ${preload_sources})
target_include_directories(polder_preload PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(
  polder_preload PRIVATE -fno-sanitize=all -fno-exceptions -fno-threadsafe-statics
                         -fvisibility=hidden -U_GLIBCXX_ASSERTIONS)
target_link_options(polder_preload PRIVATE -fno-sanitize=all -s LINKER:--no-undefined)
set_target_properties(polder_preload PROPERTIES LINKER_LANGUAGE C)

find_package(OpenSSL 3 REQUIRED GLOBAL)
add_library(
  polder_os STATIC
  compression/cell_store.cpp
  compression/packing.cpp
  files/directory_lock.cpp
  files/entry_log.cpp
  files/file_server.cpp
  files/file_stamp.cpp
  files/standard_input.cpp
  files/files.cpp
  files/folder_listing.cpp
  files/frame_file.cpp
  files/line_sink.cpp
  files/reserve.cpp
  files/time_stamps.cpp
  files/writers.cpp
  ipc/agent_end.cpp
  ipc/arena.cpp
  ipc/input_listener.cpp
  ipc/sealed_file.cpp
  ipc/trap_listener.cpp
  ipc/worker_process.cpp
  net/address.cpp
  net/connect.cpp
  net/framing.cpp
  net/job_key.cpp
  net/link.cpp
  net/link_pool.cpp
  net/lobby.cpp
  net/network.cpp
  net/stripes.cpp
  net/tls.cpp
  process/fuse.cpp
  process/process.cpp
  process/spawn.cpp
  process/threads.cpp)
target_link_libraries(polder_os PUBLIC polder_channel Threads::Threads
                                PRIVATE OpenSSL::SSL PkgConfig::xxhash)
# Asio 1.22 would pick its allocator by the order of each file's includes, and so mix new with free.
target_compile_definitions(polder_os PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
