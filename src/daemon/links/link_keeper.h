#pragma once

#include <list>

#include "daemon/links/link_connection.h"
#include "daemon/links/link_options.h"

namespace emberline {

// Keeps a node's IP links: it answers whoever dials, and dials each peer again whenever its link is down.
class LinkKeeper final : public LinkPort {
public:
    // Throws InputError for an address that is malformed, or on which it cannot listen.
    LinkKeeper(boost::asio::io_context& loop, const LinkOptions& options);

    void start(NodeHost& host);
    [[nodiscard]] std::optional<std::string> listening_address() const;

    void carry_out(ip::StreamEffects effects) override;
    void describe(std::vector<ip::LinkStatus>& links) const override;
    [[nodiscard]] LinkCounters counters() const override { return counters_; }

private:
    using Clock = std::chrono::steady_clock;

    struct Peer {
        HostPort place;
        std::vector<ip::StreamId> connections;  // a second one only under the next key
        Clock::time_point dials_at;
        Clock::time_point opened_at;
        unsigned failures = 0;
        std::string fault = "it has not answered yet";
    };

    LinkConnection& add_connection(LinkConnection::Watcher watcher);
    void accept();
    void on_answered(LinkConnection& connection, const std::string& fault);
    void tend();
    void dial_if_due(Peer& peer);
    void on_dialled(Peer& peer, LinkConnection& connection, const std::string& fault);

    NodeHost* host_ = nullptr;
    boost::asio::ssl::context tls_;
    std::optional<boost::asio::ip::tcp::acceptor> acceptor_;
    boost::asio::steady_timer accept_pause_;
    boost::asio::steady_timer tick_;
    std::list<Peer> peers_;
    std::map<ip::StreamId, std::shared_ptr<LinkConnection>> connections_;  // the oldest first
    std::uint64_t last_id_ = 0;
    LinkCounters counters_;
};

}  // namespace emberline
