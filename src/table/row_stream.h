// Splits a CSV file into rows of cells, a chunk at a time. CsvReader gives them meaning.
#pragma once

#include <filesystem>
#include <fstream>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

struct csv_parser;

namespace emberline {

// Far above any real row; it stops an unclosed quote from swallowing a file.
inline constexpr std::size_t csv_row_bytes_max = std::size_t{1} << 20U;

class RowStream {
public:
    RowStream(const std::filesystem::path& path, char delimiter);

    // Moves to the next row that has any text. False at the end, or at a misplaced quotation mark.
    bool next();
    // The line at which a misplaced quotation mark ended the rows, as it does with the wrong delimiter.
    [[nodiscard]] std::optional<std::size_t> misquoted_line() const {
        return misquoted_ ? std::optional{open_row_.line} : std::nullopt;
    }

    [[nodiscard]] std::size_t cell_count() const { return rows_[row_].cell_count; }
    // Empty past the row's end.
    [[nodiscard]] std::string_view cell(std::size_t index) const;
    [[nodiscard]] std::size_t line() const { return rows_[row_].line; }

private:
    struct Cell {
        std::size_t offset = 0;
        std::size_t length = 0;
    };
    struct Row {
        std::size_t line = 1;
        std::size_t first_cell = 0;
        std::size_t cell_count = 0;
        std::size_t first_byte = 0;
    };

    void drop_finished_rows();
    void parse_chunk();
    [[nodiscard]] bool parse(std::string_view text);  // false at a misplaced quotation mark
    static void cell_ended(void* text, std::size_t length, void* self);
    static void row_ended(int terminator, void* self);
    void on_cell(std::string_view text);
    void on_row_end(int terminator);
    [[noreturn]] void fail(std::string_view why) const;

    std::filesystem::path path_;
    std::ifstream file_;
    std::unique_ptr<csv_parser, void (*)(csv_parser*)> parser_;
    bool started_ = false;
    bool ended_ = false;
    bool misquoted_ = false;
    bool after_return_ = false;
    bool after_digit_ = false;

    std::string text_;
    std::vector<Cell> cells_;
    std::vector<Row> rows_;  // finished ones
    Row open_row_;
    std::size_t line_ = 1;
    std::size_t row_ = 0;
};

}  // namespace emberline
