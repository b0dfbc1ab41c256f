#include "cli/bridge/open_commands.h"

#include <fcntl.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "bundle/private_files.h"
#include "store/files.h"

namespace emberline {
namespace {

constexpr std::size_t open_max = 16384;  // twice a console's queue. Beyond it, one is dropped
constexpr std::size_t spare_lines_max = 1000;

}  // namespace

OpenCommands::OpenCommands(std::filesystem::path path, BridgeDisk& disk)
    : path_(std::move(path)), disk_(disk) {
    std::ifstream file{path_};
    for (std::string line; std::getline(file, line);) {
        const auto record = nlohmann::json::parse(line, nullptr, false);
        if (record.is_number_unsigned()) {
            answers_.erase(record.get<Ticket>());
        } else if (record.contains("state") &&
                   record.value("ticket", nlohmann::json{}).is_number_unsigned()) {
            answers_[record.at("ticket")] = line;
        } else if (record.contains("error") && !record.contains("ticket")) {
            refusals_.push_back(line);
        } else if (record.is_null() && !refusals_.empty()) {
            refusals_.pop_front();
        }
    }
}

void OpenCommands::note(Ticket ticket, const std::string& answer) {
    if (answers_.size() > open_max) {
        answers_.erase(answers_.begin());
    }
    if (answers_.insert_or_assign(ticket, answer).second) {
        append(answer);
    }
}

void OpenCommands::close(Ticket ticket, const std::string& answer) {
    if (const auto last = answers_.find(ticket); last != answers_.end() && last->second == answer) {
        answers_.erase(last);
        append(std::to_string(ticket));
    }
}

void OpenCommands::note_refusal(const std::string& answer) {
    refusals_.push_back(answer);
    append(answer);
}

void OpenCommands::close_oldest_refusal() {
    refusals_.pop_front();
    append("null");
}

void OpenCommands::sync() {
    if (!disk_.write([this] { bytes_ ? File{path_, O_WRONLY}.sync_content() : rewrite(); })) {
        bytes_.reset();
    }
}

void OpenCommands::append(const std::string& line) {
    const std::optional<std::size_t> end = std::exchange(bytes_, std::nullopt);
    disk_.write([&] {
        if (!end || ++lines_ > 2 * (answers_.size() + refusals_.size()) + spare_lines_max) {
            return rewrite();
        }
        File{path_, O_WRONLY}.write_at(*end, line + '\n');
        bytes_ = *end + line.size() + 1;
    });
}

void OpenCommands::rewrite() {
    std::string text;
    for (const auto& each : answers_) {
        text += each.second + '\n';
    }
    for (const std::string& refusal : refusals_) {
        text += refusal + '\n';
    }
    write_private_file(path_, text);
    lines_ = answers_.size() + refusals_.size();
    bytes_ = text.size();
}

}  // namespace emberline
