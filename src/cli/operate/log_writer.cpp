#include "cli/operate/log_writer.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/frame/wording.h"
#include "core/base/names.h"
#include "table/text.h"

namespace emberline {
namespace {

std::string text_of(const Entry& entry) {
    return printable(std::string{entry.payload.begin(), entry.payload.end()});
}

// The command's own text comes last, so that it cannot pose as a remark.
std::string in_words(const LogLine& line) {
    const Entry& entry = line.entry;
    std::string words = fmt::format("{:>6}  console {}", entry.index, fmt::underlying(entry.console));
    if (!entry.targets.empty()) {
        words += " to " + joined(entry.targets, " ");
    }
    if (entry.verdict != Verdict::applies) {
        words += entry.verdict == Verdict::overridden ? " (overridden)" : " (condition not judged)";
    }
    if (has_expired(entry, line.freshness)) {
        words += line.freshness.age ? " (expired)" : " (may have expired)";
    }
    return fmt::format("{}: {}\n", words, text_of(entry));
}

void write_row(CsvWriter& table, const LogLine& line) {
    const Entry& entry = line.entry;
    table.integer(entry.index)
        .integer(fmt::underlying(entry.console))
        .text(text_of(entry))
        .text(joined(entry.targets, " "));
    entry.if_quiet_since ? table.integer(*entry.if_quiet_since) : table.empty();
    table.text(name_of(entry.verdict, verdict_names));
    line.freshness.age ? table.number(std::chrono::duration<double>{*line.freshness.age}.count(), 1)
                       : table.empty();
    // The prefix keeps a spreadsheet from reading the digits as a number.
    table.text(fmt::format("0x{:02x}", fmt::join(entry.payload, ""))).end_row();
}

}  // namespace

LogWriter::LogWriter(std::ostream& out, std::string format) : out_(out), format_(std::move(format)) {
    if (format_ == "csv") {
        table_.emplace(out_, std::initializer_list<std::string_view>{"index", "console", "text", "targets",
                                                                     "if_quiet_since", "verdict", "age_s",
                                                                     "payload_hex"});
    }
}

void LogWriter::write(const LogLine& line) {
    if (table_) {
        write_row(*table_, line);
    } else {
        out_ << (format_ == "jsonl" ? to_line(entry_document(line.mesh, line.entry, line.freshness))
                                    : in_words(line));
    }
}

void LogWriter::flush() {
    if (!out_.flush()) {
        throw std::system_error(errno, std::generic_category(), "cannot write the log");
    }
}

}  // namespace emberline
