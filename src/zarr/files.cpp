#include "zarr/files.hpp"

#include <blosc.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>
#include <zlib.h>
#include <zstd.h>

#include <cstdio>
#include <memory>
#include <random>
#include <system_error>

namespace polder::zarr {
namespace {

namespace fs = std::filesystem;
using File = std::unique_ptr<std::FILE, decltype(&std::fclose)>;

File open_file(const fs::path& path, const char* mode) {
  return {std::fopen(path.c_str(), mode), &std::fclose};
}

[[noreturn]] void cannot(std::string_view verb, const fs::path& path) {
  const std::error_code reason(errno, std::generic_category());
  throw std::system_error(reason, fmt::format("cannot {} '{}'", verb, path.string()));
}

void sync(const fs::path& path) {
  const File file = open_file(path, "re");
  if (!file || ::fsync(fileno(file.get())) != 0) cannot("write", path);
}

// A new folder, like a file, survives a power cut only once the folder above it is synced.
void make_folder(const fs::path& folder) {
  if (fs::is_directory(folder)) return;
  make_folder(folder.parent_path());
  fs::create_directory(folder);
  sync(folder.parent_path());
}

// A machine that was given up for lost may still be writing, so each draft has its own name.
void write_through_drafts(std::span<const fs::path> paths, const BytesOf& bytes_of,
                          const fs::path& drafts, const std::function<bool()>& is_wanted,
                          const ForEach& for_each) {
  if (::mkdir(drafts.c_str(), 0777) != 0 && errno != EEXIST) cannot("write", paths[0]);
  std::random_device random;
  const std::string stem = drafts / fmt::format("{:08x}{:08x}-", random(), random());
  const auto draft = [&](std::size_t at) { return stem + std::to_string(at); };
  for_each(paths.size(), [&](std::size_t at) {
    const std::string bytes = bytes_of(at);
    File file = open_file(draft(at), "wxe");
    if (!file || std::fwrite(bytes.data(), 1, bytes.size(), file.get()) != bytes.size() ||
        std::fflush(file.get()) != 0) {
      cannot("write", paths[at]);
    }
    ::sync_file_range(fileno(file.get()), 0, 0, SYNC_FILE_RANGE_WRITE);
    if (std::fclose(file.release()) != 0) cannot("write", paths[at]);
  });
  for_each(paths.size(), [&](std::size_t at) { sync(draft(at)); });
  const bool are_wanted = is_wanted();
  for (std::size_t at = 0; at < paths.size(); ++at) {
    const std::string from = draft(at);
    if ((are_wanted ? std::rename(from.c_str(), paths[at].c_str()) : ::unlink(from.c_str())) != 0)
      cannot("write", paths[at]);
  }
}

bool inflate_into(std::string& packed, std::string& out) {
  constexpr int kZlibOrGzip = MAX_WBITS + 32;
  z_stream stream{.next_in = reinterpret_cast<Bytef*>(packed.data()),
                  .avail_in = static_cast<uInt>(packed.size()),
                  .next_out = reinterpret_cast<Bytef*>(out.data()),
                  .avail_out = static_cast<uInt>(out.size())};
  if (inflateInit2(&stream, kZlibOrGzip) != Z_OK) throw std::bad_alloc();
  const bool whole = inflate(&stream, Z_FINISH) == Z_STREAM_END && stream.avail_out == 0;
  inflateEnd(&stream);
  return whole;
}

bool decompress_into(std::string_view codec, std::string& packed, std::string& out) {
  if (codec == "blosc") {
    std::size_t size = 0;
    return blosc_cbuffer_validate(packed.data(), packed.size(), &size) == 0 &&
           blosc_decompress_ctx(packed.data(), out.data(), out.size(), 1) == std::ssize(out);
  }
  if (codec == "zstd") {
    return ZSTD_decompress(out.data(), out.size(), packed.data(), packed.size()) == out.size();
  }
  if (codec == "zlib" || codec == "gzip") return inflate_into(packed, out);
  throw std::runtime_error(fmt::format(
      "the compressor '{}' is not supported. Store it with blosc, zstd, zlib, gzip or none",
      codec));
}

}  // namespace

std::optional<std::string> read_file(const fs::path& path) {
  const File file = open_file(path, "re");
  if (!file && errno == ENOENT) return std::nullopt;
  if (!file) cannot("read", path);
  std::string bytes;
  char block[1 << 16];
  while (const std::size_t size = std::fread(block, 1, sizeof block, file.get())) {
    bytes.append(block, size);
  }
  if (std::ferror(file.get()) != 0) cannot("read", path);
  return bytes;
}

void replace_file(const fs::path& path, std::string_view bytes, const fs::path& drafts,
                  const std::function<bool()>& is_wanted) {
  replace_files(
      {&path, 1}, [&](std::size_t) { return std::string(bytes); }, drafts, is_wanted, one_by_one);
}

void one_by_one(std::size_t count, const std::function<void(std::size_t)>& task) {
  for (std::size_t number = 0; number < count; ++number) task(number);
}

void replace_files(std::span<const fs::path> paths, const BytesOf& bytes_of, const fs::path& drafts,
                   const std::function<bool()>& is_wanted, const ForEach& for_each) {
  constexpr int kMostDrafts = 3;
  if (paths.empty()) return;
  make_folder(drafts.parent_path());
  make_folder(paths[0].parent_path());
  for (int attempt = 1;; ++attempt) {
    try {
      write_through_drafts(paths, bytes_of, drafts, is_wanted, for_each);
      return sync(paths[0].parent_path());
    } catch (const std::system_error& error) {
      const int code = error.code().value();
      if ((code != ENOENT && code != ESTALE) || attempt == kMostDrafts) throw;
    }
  }
}

void remove_file(const fs::path& path) {
  if (fs::remove(path)) sync(path.parent_path());
}

std::vector<fs::path> list_folder(const fs::path& folder) {
  if (!fs::is_directory(folder)) return {};
  return {fs::directory_iterator(folder), fs::directory_iterator()};
}

void move_files(const std::vector<fs::path>& files, const fs::path& folder) {
  make_folder(folder);
  for (const fs::path& file : files) fs::rename(file, folder / file.filename());
  sync(folder);
}

std::string blosc_lz4(std::string_view bytes, std::size_t element_size) {
  std::string packed(bytes.size() + BLOSC_MAX_OVERHEAD, '\0');
  const int size = blosc_compress_ctx(kBloscLevel, BLOSC_SHUFFLE, element_size, bytes.size(),
                                      bytes.data(), packed.data(), packed.size(), "lz4", 0, 1);
  if (size <= 0) throw std::runtime_error("Blosc could not compress a chunk");
  packed.resize(size);
  return packed;
}

std::optional<std::string> decompress(std::string_view codec, std::string packed,
                                      std::size_t size) {
  if (codec.empty()) return packed.size() == size ? std::optional(std::move(packed)) : std::nullopt;
  std::string bytes(size, '\0');
  if (!decompress_into(codec, packed, bytes)) return std::nullopt;
  return bytes;
}

}  // namespace polder::zarr
