//     CsvWriter table{path, {"t_s", "node", "note"}};
//     table.number(1.5, 6).integer(7).text(note).end_row();
//     table.finish();
#pragma once

#include <concepts>
#include <filesystem>
#include <fstream>
#include <initializer_list>
#include <string>
#include <string_view>

namespace emberline {

// Failed writes throw std::system_error.
class CsvWriter {
public:
    CsvWriter(const std::filesystem::path& path, std::initializer_list<std::string_view> header);
    CsvWriter(std::ostream& out, std::initializer_list<std::string_view> header);  // `out` outlives it

    // Text that a spreadsheet would run as a formula gets a leading apostrophe.
    CsvWriter& text(std::string_view value);
    CsvWriter& number(double value, int decimals);
    CsvWriter& number(double value);  // the fewest digits that read back as the same value
    CsvWriter& integer(std::integral auto value) { return plain(std::to_string(value)); }
    CsvWriter& empty() { return plain({}); }
    void end_row();
    // Flushes, and reports a failure that the destructor would hide. More rows may follow.
    void finish();

private:
    void write_header(std::initializer_list<std::string_view> header);
    CsvWriter& plain(std::string_view cell);
    [[nodiscard]] std::ostream& out() { return borrowed_ != nullptr ? *borrowed_ : file_; }
    void check_written();

    std::string name_;
    std::ofstream file_;
    std::ostream* borrowed_ = nullptr;
    std::string row_;  // each cell so far, and a comma after it
};

}  // namespace emberline
