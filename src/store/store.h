// The disk port on a real folder.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>

#include "core/port/disk.h"
#include "store/files.h"
#include "store/seal.h"

namespace emberline {

class Database;

// One thread may write while another reads entries; reads do not wait for a sync.
class Store final : public LogReader {
public:
    // Creates the folder if need be, and holds it against other processes. Throws InputError if it is in
    // use, or belongs to another node, mesh or format. A full disk or damaged files do not stop it.
    // A write-protected folder reads as damaged and empty, and takes no write until it is opened again.
    Store(const std::filesystem::path& folder, MeshId mesh, NodeId node);
    ~Store() override;
    Store(const Store&) = delete;
    Store& operator=(const Store&) = delete;

    // Nothing has ever been saved here.
    [[nodiscard]] bool is_blank() const { return seal_.commits == 0 && damage_.empty(); }
    // What was wrong with the folder when it was opened, in words; empty if nothing was.
    [[nodiscard]] const std::string& damage() const { return damage_; }
    // Someone has removed or replaced the files since they were opened. No write succeeds after that.
    [[nodiscard]] bool has_lost_its_files() const;
    // The records as they are now. It belongs to the writing thread.
    [[nodiscard]] Recovered recover();

    [[nodiscard]] std::optional<Bytes> read_entry(LogIndex index) const override;
    // Returns once the batch is synced. Otherwise it throws std::runtime_error, which names the cause, and
    // the next write must include this one's changes.
    void write(const WriteBatch& batch);

private:
    void open();
    void open_existing(const std::optional<Seal>& copy);
    void settle_journal();
    void require_files() const;
    void check_owner(const Seal& seal) const;
    void inspect(const std::optional<Seal>& copy);
    [[nodiscard]] bool fails_check();
    void commit(const WriteBatch& batch);
    void rebuild();
    void put_replacement_in_place();
    void copy_sound_rows(Database& to);
    void copy_seal() noexcept;

    std::filesystem::path folder_;
    File lock_;
    Seal seal_;
    std::optional<File> seal_copy_;
    std::map<std::string, std::uint64_t> record_checksums_;
    std::uint64_t records_digest_ = 0;
    std::string damage_;
    bool damage_pending_ = false;  // no commit has yet saved the node's answer to the damage
    bool needs_rebuild_ = false;
    bool replacement_made_ = false;
    bool write_protected_ = false;
    bool journal_settled_ = false;
    mutable std::atomic<bool> read_missed_ = false;
    std::chrono::steady_clock::time_point next_check_;
    std::unique_ptr<Database> writer_;  // like the reader, absent while there is no usable file
    mutable std::mutex reader_mutex_;
    std::unique_ptr<Database> reader_;
    // Those that the connections have open. It is under the reader's mutex too.
    std::map<std::filesystem::path, std::optional<FileId>> open_files_;
};

}  // namespace emberline
