// A record and a save's label as files hold them: with named fields, so that a later release can
// add some. docs/formats.md lists them.
#pragma once

#include <filesystem>

#include "agent/disk/folder.hpp"
#include "model/frame.hpp"
#include "protocol/messages/records.hpp"

namespace polder {

class Reserve;

// As in frame_file.hpp, these block and throw.
void write_record_file(const std::filesystem::path& path, const DiskRecord& record,
                       Reserve* reserve = nullptr);
void write_save_file(const std::filesystem::path& path, const SaveFile& file, const Frame& image);

// These also read earlier formats.
DiskRecord read_record_file(const std::filesystem::path& path);
SaveFile read_save_label(const std::filesystem::path& path);

// These throw Malformed, which names `path`.
DiskRecord decode_record(const std::string& bytes, const std::filesystem::path& path);
SaveFile decode_label(const std::string& bytes, const std::filesystem::path& path);

}  // namespace polder
