// Which node a client command talks to.
#pragma once

#include <array>
#include <nlohmann/json_fwd.hpp>

#include "cli/frame/command.h"
#include "daemon/client/api_client.h"

namespace emberline {

// A frozen node still takes connections, so every request has a limit beyond its own wait.
inline constexpr std::chrono::seconds answer_patience{15};

[[nodiscard]] int slowdown_in(const nlohmann::json& status);

// A --timeout whose default follows the radio's slow-down.
struct Timeout {
    std::chrono::seconds usual{};
    std::optional<double> given_s;

    Option add_option(Command& command);
    [[nodiscard]] double seconds(int slowdown) const {
        return given_s.value_or(static_cast<double>(usual.count() * slowdown));
    }
    // For a route that waits, and whose own default is `usual`. The target must have a query.
    [[nodiscard]] ApiRequest applied_to(ApiRequest request, const NodeAddress& node) const;
};

class NodeTarget {
public:
    NodeTarget() = default;
    explicit NodeTarget(std::filesystem::path data) : data_(std::move(data)) {}
    NodeTarget(std::string url, std::filesystem::path token_file)
        : url_(std::move(url)), token_file_(std::move(token_file)) {}

    void add_options(Command& command);
    // The same and --bundle, with which a command works on a stopped node's files.
    void add_options_for_stopped_too(Command& command);

    // Looked up afresh each time, since a restarted node may have another port.
    [[nodiscard]] NodeAddress address() const;
    // The node's JSON answer. Throws CommandFailure if it gives none, or refuses.
    [[nodiscard]] nlohmann::json ask(const std::string& method, const std::string& target) const;
    // Likewise, of a GET whose answer is JSON Lines.
    [[nodiscard]] std::vector<nlohmann::json> ask_lines(
        const std::string& target, std::chrono::seconds patience = answer_patience) const;
    [[nodiscard]] std::vector<nlohmann::json> lines_of(ApiRequest request) const;

    // Whether it is another than this machine's own.
    [[nodiscard]] bool is_named() const { return cluster_ || url_ || data_ != NodeTarget{}.data_; }
    [[nodiscard]] const std::filesystem::path& data() const { return data_; }
    [[nodiscard]] bool is_by_data() const { return !cluster_ && !url_; }
    [[nodiscard]] const std::optional<std::filesystem::path>& bundle() const { return bundle_; }
    // Of a folder that a client keeps for this node. A simulated node may be in memory, and then so may that.
    void require_as_lasting(const std::filesystem::path& folder, std::string_view loss) const;

private:
    // Gives the two options that lead to a node without its data folder.
    std::array<Option, 2> add_address_options(Command& command);
    [[nodiscard]] NodeAddress address_in_cluster() const;

    std::filesystem::path data_ = "/var/lib/emberline/data";
    std::optional<std::filesystem::path> bundle_;
    std::optional<std::filesystem::path> cluster_;
    std::optional<NodeId> node_;
    std::optional<std::string> url_;
    std::optional<std::filesystem::path> token_file_;
    std::optional<std::filesystem::path> certificate_file_;
};

// Throws the CommandFailure that suits a reply that is not ok().
[[noreturn]] void fail_with(const ApiReply& reply);

}  // namespace emberline
