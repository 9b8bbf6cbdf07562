// Each std::filebuf has one std::__basic_file, whose members libstdc++ calls through the dynamic
// linker. This file stands in for four of them. They are weak, and yield to a static libstdc++.
#include "worker/loops/file_buffers.hpp"

#include <dlfcn.h>
#include <pthread.h>

#include <fstream>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

namespace polder::worker {
namespace {

using File = std::__basic_file<char>;
using Users = std::map<File*, std::thread::id>;

// In a plug-in, other code's streams would end unheard.
bool hears_every_end() {
  Dl_info found{};
  Dl_info own{};
  const void* const end = ::dlsym(::dlopen(nullptr, RTLD_LAZY), "_ZNSt12__basic_fileIcED1Ev");
  return ::dladdr(end, &found) != 0 &&
         ::dladdr(reinterpret_cast<void*>(&hears_every_end), &own) != 0 &&
         found.dli_fbase == own.dli_fbase;
}

std::mutex users_mutex;
thread_local bool is_flushing = false;

void with_users(const std::function<void(Users&)>& work) {
  static auto& users = *new Users;  // streams may end during exit
  static const bool is_complete = [] {
    const auto unlock = [] { users_mutex.unlock(); };
    ::pthread_atfork([] { users_mutex.lock(); }, unlock, unlock);
    return hears_every_end();
  }();
  if (!is_complete || is_flushing) return;
  const std::scoped_lock lock(users_mutex);
  work(users);
}

void note_use(File* file) {
  with_users([&](auto& users) {
    if (users.contains(file)) users[file] = std::this_thread::get_id();
  });
}

struct Probe : std::filebuf {
  std::ptrdiff_t offset_of_file() {
    return reinterpret_cast<char*>(&_M_file) - reinterpret_cast<char*>(this);
  }
};

void* hidden(const char* name) { return ::dlsym(::dlopen("libstdc++.so.6", RTLD_LAZY), name); }

template <class... Arguments>
std::streamsize write_by(void* next, File* file, Arguments... arguments) {
  note_use(file);
  return reinterpret_cast<std::streamsize (*)(File*, Arguments...)>(next)(file, arguments...);
}

}  // namespace

void flush_file_buffers() {
  static const std::ptrdiff_t offset = Probe().offset_of_file();
  with_users([](const auto& users) {
    is_flushing = true;
    for (const auto& [file, user] : users) {
      if (user != std::this_thread::get_id()) continue;
      try {
        reinterpret_cast<std::streambuf*>(reinterpret_cast<char*>(file) - offset)->pubsync();
      } catch (const std::ios::failure&) {
        continue;  // it cannot convert its text, as the program's own flush will find
      }
    }
    is_flushing = false;
  });
}

}  // namespace polder::worker

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
[[gnu::weak]] std::__basic_file<char>::__basic_file(__c_lock* /*unused*/) noexcept
    : _M_cfile(nullptr), _M_cfile_created(false) {
  polder::worker::with_users([&](auto& users) { users[this] = std::this_thread::get_id(); });
}

[[gnu::weak]] std::__basic_file<char>::~__basic_file() {
  polder::worker::with_users([&](auto& users) { users.erase(this); });
  close();
}

[[gnu::weak]] std::streamsize std::__basic_file<char>::xsputn(const char* text, streamsize size) {
  static void* const next = polder::worker::hidden("_ZNSt12__basic_fileIcE6xsputnEPKcl");
  return polder::worker::write_by(next, this, text, size);
}

[[gnu::weak]] std::streamsize std::__basic_file<char>::xsputn_2(const char* text, streamsize size,
                                                                const char* more,
                                                                streamsize more_size) {
  static void* const next = polder::worker::hidden("_ZNSt12__basic_fileIcE8xsputn_2EPKclS2_l");
  return polder::worker::write_by(next, this, text, size, more, more_size);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
