#include "scenario/command_lines.h"

#include <fmt/core.h>

#include <boost/locale/encoding_utf.hpp>
#include <fstream>

#include "core/base/require.h"
#include "table/files.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::size_t file_bytes_max = std::size_t{8} << 20U;
constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";

std::string read_text(const std::filesystem::path& path, const std::string& name) {
    std::ifstream file{path, std::ios::binary};
    std::string text(file_bytes_max + 1, '\0');
    if (!file.is_open() || file.read(text.data(), std::ssize(text)).bad()) {
        throw InputError(fmt::format("cannot read {}: {}", name, std::generic_category().message(errno)));
    }
    text.resize(static_cast<std::size_t>(file.gcount()));
    if (text.size() > file_bytes_max) {
        throw InputError(fmt::format("{} is over {} MiB", name, file_bytes_max >> 20U));
    }
    if (text.find('\0') != std::string::npos ||
        boost::locale::conv::utf_to_utf<char>(text, boost::locale::conv::skip) != text) {
        throw InputError(name + " is not UTF-8 text: save it as that, with one command on each line");
    }
    return text.starts_with(byte_order_mark) ? text.substr(byte_order_mark.size()) : text;
}

}  // namespace

std::vector<Bytes> read_command_lines(const std::filesystem::path& path) {
    const std::string name = printable(path.string());
    const std::string text = read_text(path, name);
    std::vector<Bytes> commands;
    for (std::size_t start = 0; start < text.size();) {
        const std::size_t end = std::min(text.find_first_of("\r\n", start), text.size());
        const std::string_view line = std::string_view{text}.substr(start, end - start);
        if (line.size() > command_bytes_max) {
            throw InputError(fmt::format("{}: the line {} has {} bytes, and a command has {} at most", name,
                                         in_quotes(line), line.size(), command_bytes_max));
        }
        if (!line.empty()) {
            commands.emplace_back(line.begin(), line.end());
        }
        start = end + 1;
    }
    if (commands.empty()) {
        throw InputError(name + " is empty: it needs one command on each line");
    }
    return commands;
}

void write_command_lines(const std::filesystem::path& path, std::span<const Bytes> commands) {
    std::string text;
    for (const Bytes& command : commands) {
        text.append(command.begin(), command.end()) += '\n';
    }
    write_text_file(path, text);
}

}  // namespace emberline
