#include "cli/operate/log_writer.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/frame/wording.h"
#include "core/base/names.h"
#include "daemon/words/instruction.h"
#include "table/text.h"

namespace emberline {
namespace {

// The command's own text comes last, so that it cannot pose as a remark.
std::string in_words(const LogLine& line) {
    const Entry& entry = line.entry;
    std::string words = fmt::format("{:>6}  console {}", entry.index, fmt::underlying(entry.console));
    if (entry.zone || !entry.targets.empty()) {
        words += " to " + targets_of(entry);
    }
    if (!entry.subject.empty()) {
        words += " about " + in_quotes(entry.subject);
    }
    if (entry.verdict == Verdict::order) {
        return words + " (for the mesh itself)\n";
    }
    if (entry.verdict == Verdict::forged) {
        words += " (FORGED)";
    } else if (entry.verdict == Verdict::unknown) {
        words += " (cannot tell if it applies)";
    } else if (entry.verdict != Verdict::applies && entry.verdict != Verdict::superseded) {
        words += fmt::format(" ({})", verdict_names.at(fmt::underlying(entry.verdict)));
    }
    if (!entry.superseded_at.empty()) {
        words += fmt::format(" (superseded at {})", joined(entry.superseded_at, " "));
    }
    if (line.freshness.expiry != Expiry::live) {
        words += line.freshness.expiry == Expiry::expired ? " (expired)" : " (may have expired)";
    }
    return fmt::format("{}: {}\n", words, payload_text(entry.payload));
}

Document document_of(const LogLine& line) {
    Document document = entry_document(line.mesh, line.entry, line.freshness);
    if (line.record) {
        add_record(document, *line.record);
    }
    return document;
}

void write_row(CsvWriter& table, const LogLine& line, const UnitLabel& console) {
    const Entry& entry = line.entry;
    table.integer(entry.index)
        .integer(fmt::underlying(entry.console))
        .text(payload_text(entry.payload))
        .text(targets_of(entry));
    entry.if_quiet_since ? table.integer(*entry.if_quiet_since) : table.empty();
    table.text(name_of(entry.verdict, verdict_names));
    line.freshness.age ? table.number(std::chrono::duration<double>{*line.freshness.age}.count(), 1)
                       : table.empty();
    // The prefix keeps a spreadsheet from reading the digits as a number.
    table.text(fmt::format("0x{:02x}", fmt::join(entry.payload, "")));
    const EntryRecord& record = line.record.value_or(EntryRecord{});
    table.text(hex_name(line.mesh)).text(record.time).text(time_source(record));
    table.text(receipts_in_words(entry, record))
        .text(entry.authenticated ? "true" : "false")
        .text(printable(entry.subject));
    table.text(printable(console.name)).text(printable(instruction_of(entry).topic));
    table
        .text(entry.may_be_superseded && entry.superseded_at.empty() ? "unknown"
                                                                     : joined(entry.superseded_at, " "))
        .end_row();
}

}  // namespace

std::string targets_of(const Entry& entry) {
    if (!entry.zone) {
        return joined(entry.targets, " ");
    }
    return fmt::format("{}{}{}{}", zone_prefix, printable(entry.zone->name),
                       entry.zone->except.empty() ? "" : " except ", joined(entry.zone->except, " "));
}

// A spreadsheet's cell holds 32,767 characters.
std::string receipts_in_words(const Entry& entry, const EntryRecord& record) {
    constexpr std::size_t group_bytes_max = 5000;
    if (record.receipts.empty()) {
        return entry.targets.empty() && !entry.zone
                   ? ""
                   : fmt::format("ask console {}", fmt::underlying(entry.console));
    }
    struct Group {
        std::string units;
        std::size_t more = 0;
    };
    std::map<std::string, Group> groups;
    for (const nlohmann::json& receipt : nlohmann::json::parse(record.receipts)) {
        Group& group = groups[receipt.value("stands_by", false) ? "not meant for"
                                                                : receipt.at("state").get<std::string>()];
        if (group.units.size() > group_bytes_max) {
            ++group.more;
            continue;
        }
        const nlohmann::json name = receipt.value("name", nlohmann::json{});
        const nlohmann::json reason = receipt.value("reason", nlohmann::json{});
        group.units += group.units.empty() ? "" : ", ";
        group.units += name.is_string() ? name.get<std::string>() : receipt.at("target").dump();
        group.units += reason.is_string() ? fmt::format(" ({})", reason.get<std::string>()) : "";
    }
    std::string words;
    for (const auto& [state, group] : groups) {
        words += fmt::format("{}{}: {}", words.empty() ? "" : "; ", state, group.units);
        words += group.more > 0 ? fmt::format(" and {} more", group.more) : "";
    }
    return printable(words);
}

LogWriter::LogWriter(std::ostream& out, std::string format, Directory units, FormerRoster past)
    : out_(out), format_(std::move(format)), units_(std::move(units)), former_labels_(past.labels) {
    if (format_ == "csv") {
        table_.emplace(out_, std::initializer_list<std::string_view>{
                                 "index", "console", "text", "targets", "if_quiet_since", "verdict", "age_s",
                                 "payload_hex", "mesh", "time_utc", "time_from", "receipts", "authenticated",
                                 "subject", "console_name", "topic", "superseded_at"});
    } else if (format_ == "geojson") {
        map_.emplace(out_, units_, std::move(past));
    }
}

void LogWriter::write(const LogLine& line) {
    if (table_) {
        write_row(*table_, line, former_labels_.at(line.entry.console, line.entry.index, units_));
    } else if (map_) {
        map_->write(line);
    } else {
        out_ << (format_ == "jsonl" ? to_line(document_of(line)) : in_words(line));
    }
}

void LogWriter::finish() {
    if (map_) {
        map_->finish();
    }
    flush();
}

void LogWriter::flush() {
    if (!out_.flush()) {
        throw std::system_error(errno, std::generic_category(), "cannot write the log");
    }
}

}  // namespace emberline
