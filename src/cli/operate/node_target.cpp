#include "cli/operate/node_target.h"

#include <fmt/format.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "bundle/api_certificate.h"
#include "bundle/bundle.h"
#include "bundle/private_files.h"
#include "daemon/client/address_file.h"
#include "daemon/http/exchange.h"
#include "store/lasting.h"
#include "table/csv_reader.h"

namespace emberline {

int slowdown_in(const nlohmann::json& status) {
    return status.value("/radio/slowdown"_json_pointer, 1);
}

Option Timeout::add_option(Command& command) {
    return command
        .option("--timeout", given_s,
                fmt::format("The longest wait; else {} s, times the radio's slow-down", usual.count()))
        .value_name("SECONDS");
}

// The slow-down is asked for only once the usual wait is over. Asking first would cost each command a round
// trip, and its place at a frozen node.
ApiRequest Timeout::applied_to(ApiRequest request, const NodeAddress& node) const {
    request.patience =
        std::chrono::ceil<std::chrono::seconds>(std::chrono::duration<double>{seconds(1)}) + answer_patience;
    if (given_s) {
        request.target += fmt::format("&timeout_s={}", *given_s);
        return request;
    }
    request.more_patience = [node, wait = usual] {
        const ApiReply reply = call_node(node, {.target = "/v1/status", .patience = answer_patience});
        const auto status = nlohmann::json::parse(reply.body, nullptr, false);
        return wait * (status.is_object() ? slowdown_in(status) - 1 : 0);
    };
    return request;
}

std::array<Option, 2> NodeTarget::add_address_options(Command& command) {
    const Option data = command.option("--data", data_, "The node's data folder");
    Option cluster =
        command.option("--cluster", cluster_, "Or the address file of `emberline cluster up`").excludes(data);
    command.option("--node", node_, "The node in that file; the first console if left out").needs(cluster);
    Option url = command.option("--url", url_, "Or the node's address")
                     .value_name("URL")
                     .excludes(data)
                     .excludes(cluster);
    url.needs(
        command.option("--token-file", token_file_, "The api-token file in that node's bundle").needs(url));
    command
        .option("--cert-file", certificate_file_,
                "What to trust for TLS; else the api-cert.pem beside the token, or the system's")
        .needs(url);
    return {cluster, url};
}

void NodeTarget::add_options(Command& command) {
    add_address_options(command);
}

void NodeTarget::add_options_for_stopped_too(Command& command) {
    const auto [cluster, url] = add_address_options(command);
    command.option("--bundle", bundle_, "If the node is stopped: its bundle, along with --data")
        .excludes(cluster)
        .excludes(url);
}

void NodeTarget::require_as_lasting(const std::filesystem::path& folder, std::string_view loss) const {
    std::error_code unseen;
    const bool is_simulated =
        cluster_ || (is_by_data() && std::filesystem::exists(data_, unseen) && is_kept_in_memory(data_));
    if (!is_simulated) {
        require_lasting(folder, loss);
    }
}

NodeAddress NodeTarget::address() const {
    if (url_) {
        NodeAddress node{.url = *url_, .token = read_token(token_file_.value())};
        const std::filesystem::path beside = token_file_->parent_path() / bundle_certificate_file;
        if (certificate_file_ || ::access(beside.c_str(), R_OK) == 0) {
            node.certificate = read_small_file(certificate_file_.value_or(beside)) + '\n';
        }
        return node;
    }
    if (cluster_) {
        return address_in_cluster();
    }
    std::error_code error;
    if (!std::filesystem::exists(data_ / address_file_name, error) && !error) {
        throw CommandFailure(ExitCode::unreachable,
                             fmt::format("no node is running in {}; name one with --data, --cluster or --url",
                                         data_.string()));
    }
    return read_address_file(data_);
}

NodeAddress NodeTarget::address_in_cluster() const {
    CsvReader table{cluster_.value(), {"id", "role", "url", "token"}};
    while (table.next()) {
        const bool wanted = node_ ? table.text(table.column("id")) == std::to_string(fmt::underlying(*node_))
                                  : table.text(table.column("role")) == "console";
        if (wanted) {
            return {.url = std::string{table.text(table.column("url"))},
                    .token = std::string{table.text(table.column("token"))}};
        }
    }
    throw InputError(fmt::format("{} lists no {}", cluster_->string(),
                                 node_ ? fmt::format("node {}", fmt::underlying(*node_)) : "console"));
}

nlohmann::json NodeTarget::ask(const std::string& method, const std::string& target) const {
    const ApiReply reply =
        call_node(address(), {.method = method, .target = target, .patience = answer_patience});
    if (!reply.ok()) {
        fail_with(reply);
    }
    return nlohmann::json::parse(reply.body);
}

std::vector<nlohmann::json> NodeTarget::ask_lines(const std::string& target,
                                                  std::chrono::seconds patience) const {
    return lines_of({.target = target, .patience = patience});
}

std::vector<nlohmann::json> NodeTarget::lines_of(ApiRequest request) const {
    std::vector<nlohmann::json> lines;
    const ApiReply reply = call_node(address(), std::move(request), [&](std::string_view line) {
        lines.push_back(nlohmann::json::parse(line));
        return true;
    });
    if (!reply.ok()) {
        fail_with(reply);
    }
    return lines;
}

void fail_with(const ApiReply& reply) {
    if (!reply.failure.empty()) {
        throw CommandFailure(ExitCode::unreachable, reply.problem());
    }
    switch (static_cast<HttpStatus>(reply.status)) {
        case HttpStatus::bad_request:
        case HttpStatus::unauthorized:
        case HttpStatus::forbidden:
        case HttpStatus::too_large:
            throw InputError(reply.problem());
        default:
            throw CommandFailure(ExitCode::negative, reply.problem());
    }
}

}  // namespace emberline
