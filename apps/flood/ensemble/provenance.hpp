#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace flood {

// When the finished results in a folder were written, if it has any.
std::optional<std::filesystem::file_time_type> time_of_results(const std::filesystem::path& folder);

// A job knows whether it has finished with the present inputs, but not whether its results have
// since been replaced. So a note says whose results a member's folder holds.
class Provenance {
 public:
  // Before the job in the folder `job` is begun, resumed, or found to have finished.
  Provenance(const std::filesystem::path& results, const std::filesystem::path& job,
             std::filesystem::path note_path);

  // Once it has finished.
  bool is_of_another_job() const;
  void claim() const;

 private:
  std::string note() const;
  std::string own_note() const;
  std::string foreign_note() const;
  void write(const std::string& text) const;

  std::filesystem::path results_;
  std::filesystem::path path_;
  std::string job_;
};

}  // namespace flood
