// Reads tables as spreadsheets save them: comma, semicolon or tab; any line ends; a byte-order mark; title
// rows above the header; empty rows. Every failure is an InputError that names the file, line and value.
//
//     CsvReader table{path, {"id|node", "x_m"}};
//     const CsvColumn id = table.column("id|node");
//     while (table.next()) { use(table.integer(id, 1, 65535)); }
#pragma once

#include <cstdint>
#include <initializer_list>
#include <limits>
#include <map>
#include <optional>

#include "table/row_stream.h"

namespace emberline {

enum class CsvColumn : std::size_t {};

// A column's name matches whatever its case, spaces and punctuation: "X (m)" is x_m. Give other names for
// the same column after a bar: "latitude|lat".
class CsvReader {
public:
    // The header is the first row that has all the `required` columns. It refuses a row of the table above
    // that.
    CsvReader(std::filesystem::path path, std::initializer_list<std::string_view> required);

    [[nodiscard]] CsvColumn column(std::string_view names) const;
    [[nodiscard]] std::optional<CsvColumn> find_column(std::string_view names) const;

    // Moves to the next row. False at the end.
    bool next();

    // Trimmed, maybe empty, and valid until next().
    [[nodiscard]] std::string_view text(CsvColumn column) const;
    [[nodiscard]] double number(CsvColumn column, double low = std::numeric_limits<double>::lowest(),
                                double high = std::numeric_limits<double>::max()) const;
    [[nodiscard]] std::int64_t integer(CsvColumn column, std::int64_t low, std::int64_t high) const;
    // The place of the cell among `words`, in any case.
    [[nodiscard]] std::size_t choice(CsvColumn column, std::initializer_list<std::string_view> words) const;

    // They are empty, but a separator inside an unquoted cell may have pushed them there.
    [[nodiscard]] std::size_t cells_past_header() const;
    // A spreadsheet pads the header to its longest row.
    [[nodiscard]] bool has_text_past_titles() const;
    [[nodiscard]] const std::string& title(CsvColumn column) const {
        return header_[static_cast<std::size_t>(column)];
    }
    [[nodiscard]] char delimiter() const { return delimiter_; }
    [[nodiscard]] std::size_t line() const { return rows_->line(); }
    [[nodiscard]] const std::filesystem::path& path() const { return path_; }
    [[noreturn]] void fail(std::string_view why) const;                    // FILE, line N: why
    [[noreturn]] void fail(CsvColumn column, std::string_view why) const;  // FILE, line N: id "x" why

private:
    struct Decimal {
        char mark;
        std::size_t line;
    };

    void find_header(std::initializer_list<std::string_view> required);
    void check_titles(const std::map<std::size_t, std::vector<std::string>>& titles) const;
    void take_header();
    [[nodiscard]] bool repeats_header() const;
    [[nodiscard]] double unambiguous_number(CsvColumn column) const;

    std::filesystem::path path_;
    std::unique_ptr<RowStream> rows_;
    char delimiter_ = ',';
    std::vector<std::string> header_;
    std::vector<std::size_t> required_;  // the cells of those columns
    std::size_t header_line_ = 0;
    mutable std::optional<Decimal> first_decimal_;
    mutable std::string doubt_of_point_;  // the message for the first point that may part thousands
    mutable bool has_sure_point_ = false;
};

}  // namespace emberline
