# Installs roam on the group `desktops`, and joins them to the cluster of the machine in the group `first`. It can be run again.
#   ansible-playbook -i INVENTORY -e package=$PWD/target/debian/roam_VERSION_amd64.deb examples/ansible.yml
- hosts: first:desktops
  become: true
  gather_facts: false
  tasks:
    - name: Copy the package
      ansible.builtin.copy: { src: "{{ package }}", dest: /var/cache/roam.deb, mode: "0644" }
      register: copied
    - name: Install it
      ansible.builtin.shell:
        cmd: dpkg --install --force-confold roam.deb && rm -f roam.deb.* && touch roam.deb.{{ copied.checksum }}
        chdir: /var/cache
        creates: /var/cache/roam.deb.{{ copied.checksum }}

- hosts: first
  become: true
  gather_facts: false
  tasks:
    - name: Found the cluster
      ansible.builtin.command: { cmd: roam init, creates: /etc/roam/node.pem }
    - name: Make one token for all
      ansible.builtin.command: roam invite --expires 30m --machines {{ groups.desktops | length }}
      register: token
      changed_when: false
      no_log: true

- hosts: desktops:!first
  become: true
  gather_facts: false
  tasks:
    - name: Join
      ansible.builtin.command: { cmd: roam join -, stdin: "{{ hostvars[groups.first[0]].token.stdout }}" }
      register: join
      changed_when: "'has joined' in join.stdout"
      no_log: true
