// Each std::filebuf has one std::__basic_file, whose members libstdc++ calls through the dynamic
// linker. This file stands in for five of them. They are weak, and yield to a static libstdc++.
#include "worker/loops/file_buffers.hpp"

#include <dlfcn.h>
#include <pthread.h>

#include <algorithm>
#include <fstream>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

namespace polder::worker {
namespace {

using File = std::__basic_file<char>;

struct User {
  std::thread::id thread = std::this_thread::get_id();  // that has made it, or last written it out
  bool is_writing = false;
};
using Users = std::map<File*, User>;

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

// How much of each buffer a save has written already. Under `users_mutex`, and by the stream of C,
// which follows a buffer that is moved.
std::map<std::FILE*, std::streamsize>& written_ahead() {
  static auto& sizes = *new std::map<std::FILE*, std::streamsize>;
  return sizes;
}

// Returns how many of these bytes are in the file already.
std::streamsize note_write(File* file, std::streamsize size) {
  std::streamsize done = 0;
  with_users([&](auto& users) {
    if (users.contains(file)) users[file] = {.is_writing = size > 0};
    const auto ahead = written_ahead().find(file->file());
    if (ahead == written_ahead().end()) return;
    done = std::min(size, ahead->second);
    ahead->second -= done;
    if (ahead->second == 0) written_ahead().erase(ahead);
  });
  return done;
}

struct Probe : std::filebuf {
  std::ptrdiff_t offset_of_file() {
    return reinterpret_cast<char*>(&_M_file) - reinterpret_cast<char*>(this);
  }

  static std::string_view output_in(const std::filebuf& buffer) {
    const char* const begin = (buffer.*&Probe::pbase)();
    const char* const end = (buffer.*&Probe::pptr)();
    return begin != nullptr && begin < end ? std::string_view(begin, end) : std::string_view();
  }

  static void empty(std::filebuf& buffer) {
    (buffer.*&Probe::setp)((buffer.*&Probe::pbase)(), (buffer.*&Probe::epptr)());
  }
};

// The first call makes a stream, and so must not hold `users_mutex`.
std::ptrdiff_t offset_of_file() {
  static const std::ptrdiff_t offset = Probe().offset_of_file();
  return offset;
}

std::streambuf* buffer_of(File* file) {
  const std::ptrdiff_t offset = offset_of_file();
  return reinterpret_cast<std::streambuf*>(reinterpret_cast<char*>(file) - offset);
}

// The library is about to empty the buffer too, but a save must not come before that.
void note_written(File* file, const char* text, bool is_whole) {
  std::streambuf* const buffer = buffer_of(file);
  with_users([&](auto& users) {
    if (!users.contains(file)) return;
    users[file].is_writing = false;
    auto* const narrow = dynamic_cast<std::filebuf*>(buffer);
    if (is_whole && narrow != nullptr && Probe::output_in(*narrow).data() == text)
      Probe::empty(*narrow);
  });
}

// Leaves the buffer as it is, since another thread may be filling it. That one would wait for
// `users_mutex` before it could empty it.
void write_ahead(File* file, const std::filebuf& buffer) {
  const std::string_view output = Probe::output_in(buffer);
  if (output.empty()) return;
  std::streamsize& done = written_ahead()[file->file()];
  if (done < std::ssize(output)) done += file->xsputn(&output[done], std::ssize(output) - done);
}

void flush(File* file, const User& user) {
  using Conversion = std::codecvt<char, char, std::mbstate_t>;
  std::streambuf* const buffer = buffer_of(file);
  const auto* const narrow = dynamic_cast<std::filebuf*>(buffer);
  if (narrow != nullptr && std::use_facet<Conversion>(narrow->getloc()).always_noconv())
    return write_ahead(file, *narrow);
  if (user.thread == std::this_thread::get_id()) buffer->pubsync();
}

void* hidden(const char* name) { return ::dlsym(::dlopen("libstdc++.so.6", RTLD_LAZY), name); }

// The library's own would make its File unheard.
template <class Buffer>
void move_buffer(void* room, Buffer& other) {
  auto* const buffer = new (room) Buffer;
  buffer->pubimbue(other.getloc());
  buffer->swap(other);
}

template <class... Arguments>
std::streamsize call(void* next, File* file, Arguments... arguments) {
  return reinterpret_cast<std::streamsize (*)(File*, Arguments...)>(next)(file, arguments...);
}

}  // namespace

void flush_file_buffers() {
  offset_of_file();
  with_users([](const auto& users) {
    is_flushing = true;
    for (const auto& [file, user] : users) {
      if (user.is_writing) continue;
      try {
        flush(file, user);
      } catch (const std::ios::failure&) {
        continue;  // it cannot convert its text, as the program's own flush will find
      }
    }
    is_flushing = false;
  });
}

}  // namespace polder::worker

// The move constructors of std::filebuf and std::wfilebuf, each under its two names.
// NOLINTBEGIN(*-parentheses)
#define POLDER_STAND_IN(function, Buffer, symbol)           \
  extern "C" void function(void*, Buffer&) __asm__(symbol); \
  [[gnu::weak]] void function(void* room, Buffer& other) {  \
    polder::worker::move_buffer(room, other);               \
  }
POLDER_STAND_IN(move_whole, std::filebuf, "_ZNSt13basic_filebufIcSt11char_traitsIcEEC1EOS2_")
POLDER_STAND_IN(move_base, std::filebuf, "_ZNSt13basic_filebufIcSt11char_traitsIcEEC2EOS2_")
POLDER_STAND_IN(move_wide, std::wfilebuf, "_ZNSt13basic_filebufIwSt11char_traitsIwEEC1EOS2_")
POLDER_STAND_IN(move_wide_base, std::wfilebuf, "_ZNSt13basic_filebufIwSt11char_traitsIwEEC2EOS2_")
// NOLINTEND(*-parentheses)

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
[[gnu::weak]] std::__basic_file<char>::__basic_file(__c_lock* /*unused*/) noexcept
    : _M_cfile(nullptr), _M_cfile_created(false) {
  polder::worker::with_users([&](auto& users) { users[this] = {}; });
}

[[gnu::weak]] std::__basic_file<char>::~__basic_file() {
  polder::worker::with_users([&](auto& users) { users.erase(this); });
  close();
}

[[gnu::weak]] std::streamsize std::__basic_file<char>::xsputn(const char* text, streamsize size) {
  static void* const next = polder::worker::hidden("_ZNSt12__basic_fileIcE6xsputnEPKcl");
  const streamsize done = polder::worker::note_write(this, size);
  const streamsize count = done + polder::worker::call(next, this, text + done, size - done);
  polder::worker::note_written(this, text, count == size);
  return count;
}

[[gnu::weak]] std::streamsize std::__basic_file<char>::xsputn_2(const char* text, streamsize size,
                                                                const char* more,
                                                                streamsize more_size) {
  static void* const next = polder::worker::hidden("_ZNSt12__basic_fileIcE8xsputn_2EPKclS2_l");
  const streamsize done = polder::worker::note_write(this, size);
  const streamsize count =
      done + polder::worker::call(next, this, text + done, size - done, more, more_size);
  polder::worker::note_written(this, text, count == size + more_size);
  return count;
}

// `tellp` adds all of the buffer to this. Any other seek empties the buffer first.
[[gnu::weak]] std::streamoff std::__basic_file<char>::seekoff(streamoff offset,
                                                              ios_base::seekdir from) noexcept {
  static void* const next =
      polder::worker::hidden("_ZNSt12__basic_fileIcE7seekoffElSt12_Ios_Seekdir");
  streamoff place = 0;
  polder::worker::note_write(this, 0);  // so that no save of another thread comes between
  polder::worker::with_users([&](auto& /*users*/) {
    const auto& ahead = polder::worker::written_ahead();
    if (ahead.contains(file())) place = -ahead.at(file());
  });
  const streamoff found = polder::worker::call(next, this, offset, from);
  return found < 0 ? found : place + found;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
